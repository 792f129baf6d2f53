"""Tryton keeps an invoice posted after its receivable has moved to another party. The connector sets it off with the old party.

--trigger delegate: the wizard Delegate Lines. --trigger payee: the field Alternative Payee. --trigger none: neither.
It needs trytond on PATH and TRYTON_TEMPLATE.
"""

from decimal import Decimal

import driver
from review_support import Pair, report_result, run_tryton


def run_scenario(options):
    assert options.trigger in ["delegate", "payee", "none"]
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        with run_tryton(pair) as tryton:
            payees = [["add", [tryton.get_party("Insurer")]]] if options.trigger == "payee" else []
            invoice_id = tryton.post_invoice("Bakery", 1000, pair.get_day(-2), alternative_payees=payees)
            if options.trigger == "delegate":
                values = {
                    "journal": tryton.find_id("account.journal", ["type", "=", "revenue"]),
                    "party": tryton.get_party("Insurer"),
                    "description": "",
                }
                tryton.run_wizard(
                    "account.move.line.delegate",
                    "account.move.line",
                    tryton.list_lines_to_pay(invoice_id),
                    "delegate",
                    {"start": values},
                )
            tryton.post_move("Market", "receivable", -5, pair.get_day())
            tryton.post_invoice("Bakery", 1000, pair.get_day(), "B-1")
            receivable = tryton.sum_balance("Bakery", "receivable")
            print(f"receivables in Tryton: Bakery {receivable}, Insurer {tryton.sum_balance('Insurer', 'receivable')}")
            pair.connect_tryton(tryton.url)
            has_failed = report_result(
                "clearable debt of Bakery", str(receivable), pair.get_trustline(0, 1)["peer"]["clearable"]
            )
            pair.run_checked(pair.bakery, "invoice", "Mill", "B-1", "1000")
            driver.wait_until(lambda: not pair.list_open_amounts("payable"), 10)
            pair.advance_day()
            errors = [pair.run_connector()["error"] for _ in range(2)]
            has_failed |= report_result(
                "open amount of Bakery's invoice B-1 after the cut-off",
                str(Decimal("1000.00") - receivable),
                pair.list_open_amounts("payable").get("B-1", "0.00"),
            )
            has_failed |= report_result(
                "Bakery's receivable in Tryton", "0.00", str(tryton.sum_balance("Bakery", "receivable"))
            )
            has_failed |= report_result("errors of two connector runs", [None, None], errors)
            return has_failed


driver.run_main(run_scenario, base_port=6000, trigger="delegate")
