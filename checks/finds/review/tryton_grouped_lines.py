"""Tryton's wizard Group Lines replaces invoices by one line without an invoice. That stops the import, and with it the booking of final set-offs.

--trigger none leaves the wizard out. It needs trytond on PATH and TRYTON_TEMPLATE.
"""

import driver
from review_support import Pair, report_result, run_tryton


def run_scenario(options):
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        with run_tryton(pair) as tryton:
            tryton.post_invoice("Bakery", 1000, pair.get_day(-2))
            tryton.post_move("Market", "receivable", -5, pair.get_day())
            bill_id = tryton.post_invoice("Bakery", 300, pair.get_day(), "B-1")
            pair.connect_tryton(tryton.url)
            pair.run_checked(pair.bakery, "invoice", "Mill", "B-1", "300")
            assert driver.wait_until(lambda: not pair.list_open_amounts("payable"), 20), "B-1 was not set off"
            line_ids = [
                line
                for amount in [10, 20]
                for line in tryton.list_lines_to_pay(tryton.post_invoice("Bakery", amount, pair.get_day()))
            ]
            if options.trigger != "none":
                values = {"journal": tryton.find_id("account.journal", ["type", "=", "revenue"]), "description": ""}
                tryton.run_wizard("account.move.line.group", "account.move.line", line_ids, "group", {"start": values})
            pair.advance_day()
            print("errors:", [pair.run_connector()["error"] for _ in range(2)][-1])
            (bill,) = tryton.call_model("account.invoice.read", [bill_id], ["amount_to_pay"])
            return report_result(
                "amount_to_pay of the bill B-1 in Tryton, which is set off", "0.00", f"{bill['amount_to_pay']:.2f}"
            )


driver.run_main(run_scenario, base_port=6000, trigger="group")
