"""Tryton marks an invoice for collection by direct debit in a structured field. The connector ignores it, and sets the invoice off.

--trigger none leaves the field false. It needs trytond with trytond-account-payment on PATH, and TRYTON_TEMPLATE.
"""

import driver
from review_support import Pair, report_result, run_tryton


def run_scenario(options):
    is_collected = options.trigger != "none"
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        with run_tryton(pair, "account_payment") as tryton:
            # The owner's answer "no collected customers" is true at the set-up. The customer signs a mandate later.
            pair.connect_tryton(tryton.url)
            invoice_id = tryton.post_invoice("Bakery", 1000, pair.get_day(), payment_direct_debit=is_collected)
            (line,) = tryton.call_model(
                "account.move.line.read", tryton.list_lines_to_pay(invoice_id), ["payment_direct_debit"]
            )
            assert line["payment_direct_debit"] == is_collected, line
            pair.advance_day()
            tryton.post_move("Market", "receivable", -5, pair.get_day())
            tryton.post_invoice("Bakery", 300, pair.get_day(), "B-1")
            status = pair.run_connector()
            print(f"error {status['error']}, warnings {status['warnings']}")
            has_failed = report_result(
                "clearable debt of Bakery",
                "0.00" if is_collected else "1000.00",
                pair.get_trustline(0, 1)["peer"]["clearable"],
            )
            pair.run_checked(pair.bakery, "invoice", "Mill", "B-1", "300")
            driver.wait_until(lambda: not pair.list_open_amounts("payable"), 10)
            return has_failed | report_result(
                "open amount of the sale",
                ["1000.00" if is_collected else "700.00"],
                list(pair.list_open_amounts("receivable").values()),
            )


driver.run_main(run_scenario, base_port=6000, trigger="debit")
