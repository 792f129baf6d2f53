"""An owner replaces a mistyped account of a supplier. An older copy of the data directory then starts while the three holders are off, and its run pays the mistyped account."""

import shutil
import time

import driver
from payrun_support import IBANS, Firms, report_result


def run_scenario(options):
    with Firms(
        options.base_port, ["Bakery", "Mill", "Holder A", "Holder B", "Holder C"], [(0, 2), (0, 3), (0, 4)]
    ) as firms:
        bakery, mill, *holders = firms.nodes
        count_holders = lambda: firms.run_command(bakery, "recovery").stdout.count("up to date")
        assert driver.wait_until(lambda: count_holders() == 3, 60, 0.5), (
            "three holders did not store the record within 60 s"
        )
        firms.open_trustlines([(0, 1)])
        firms.pairs.append((0, 1))
        firms.run_command(mill, "invoice", "Bakery", "M-1", "1000", "--due-date", firms.get_day())
        assert driver.wait_until(lambda: bakery.list_items("/v1/supplier-accounts?state=new"), 30)
        mistyped_iban, correct_iban = IBANS[5], IBANS[1]
        firms.run_command(bakery, "approve-account", "Mill", "--iban", mistyped_iban, "--yes")
        bakery.stop_process()
        shutil.copytree(bakery.directory, bakery.directory + ".old")
        bakery.start_process()
        firms.wait_until_idle()
        firms.run_command(bakery, "approve-account", "Mill", "--iban", correct_iban, "--yes")
        time.sleep(2)
        for node in [bakery] if options.control else [bakery, *holders]:
            node.stop_process()
        shutil.rmtree(bakery.directory)
        shutil.copytree(bakery.directory + ".old", bakery.directory)
        bakery.start_process()
        firms.wait_until_idle()
        time.sleep(15)
        firms.run_command(bakery, "payment-run", "--due-by", firms.get_day(), "--yes", is_checked=False)
        runs = [bakery.get_json(f"/v1/payment-runs/{run['id']}") for run in bakery.list_items("/v1/payment-runs")]
        amounts = [
            payment["amount"]
            for run in runs
            for payment in run["payments"]
            if payment["bank_details"]["iban"] == mistyped_iban
        ]
        return report_result("transfers to the replaced account", [], amounts)


driver.run_main(run_scenario, control=0)
