"""A partner collects its own bills by direct debit, which its Tryton party says. Tryton copies that flag into a hidden field of each sales
invoice too. The connector excludes those sales, so the partner's payment run never pays them. In the control the party lacks the flag."""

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
            party, call_model = books.get_party("Bakery")[0], books.call_model
            call_model("party.party.write", [party], {"payment_direct_debit": not options.control})
            # Tryton's clients call on_change when the party is entered, and save its result.
            values = {"type": "out", "party": party, "company": books.context["company"]}
            changes = call_model("account.invoice.on_change", values, ["party"])
            flag = {"payment_direct_debit": changes.get("payment_direct_debit", False)}
            print("on_change of a sales invoice:", flag)
            books.call_model = lambda method, *values: call_model(
                method, *([[values[0][0] | flag]] if method == "account.invoice.create" else values)
            )
            books.post_invoice("Bakery", Decimal(1000), firms.get_day())
            firms.advance_days(1)
            books.post_transfer("Market", Decimal(5), firms.get_day())
            connect_tryton(firms, mill, url)
            print(run_connector(firms, mill))
            transfers, result = firms.make_payment_run(bakery, firms.get_day(14))
            print(result.stdout)
            return report_result("transferred", 1000, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
