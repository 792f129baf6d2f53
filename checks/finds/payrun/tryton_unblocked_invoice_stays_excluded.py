"""A sales invoice is blocked in Tryton for one run of the connector, and then unblocked. It stays excluded without a warning, and the
customer's payment run never pays it. In the control it is unblocked before that run."""

import os
import shutil
import subprocess
from decimal import Decimal

import driver
from payrun_support import Firms, connect_tryton, report_result, run_connector, run_tryton, sum_transfers


def activate_payment_module(directory):
    path = shutil.copy(os.environ["TRYTON_TEMPLATE"], os.path.join(directory, "payments.sqlite"))
    environment = {**os.environ, "TRYTOND_DATABASE__PATH": directory, "TRYTOND_DATABASE__URI": "sqlite://"}
    subprocess.run(["trytond-admin", "-d", "payments", "-u", "account_payment"], env=environment, check=True)
    os.environ["TRYTON_TEMPLATE"] = path


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        activate_payment_module(firms.directory)
        with run_tryton(firms, mill) as (url, books):
            books.post_invoice("Bakery", Decimal(1000), firms.get_day())
            line = books.find_id("account.move.line", ["account", "=", books.accounts["receivable"]])
            firms.advance_days(1)
            books.post_transfer("Market", Decimal(5), firms.get_day())
            connect_tryton(firms, mill, url)
            books.call_model("account.move.line.payment_block", [line])
            if not options.control:
                print(run_connector(firms, mill)["warnings"])
            books.call_model("account.move.line.payment_unblock", [line])
            firms.advance_days(1)
            print(run_connector(firms, mill)["warnings"], [item["kind"] for item in mill.list_items("/v1/attention")])
            transfers, result = firms.make_payment_run(bakery, firms.get_day(14))
            print(result.stdout)
            return report_result("transferred", 1000, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
