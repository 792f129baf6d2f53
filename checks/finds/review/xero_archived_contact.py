"""Xero omits an archived contact from GET Contacts, but lists its invoices. They are set off, and the set-off is never booked.

--trigger none leaves the contact active.
"""

import driver
from review_support import Pair, XeroMock, report_result


def run_scenario(options):
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        books = XeroMock(pair).organisations["Mill"]
        sale = books.add_invoice("ACCREC", "Bakery", "M-1", "1000.00", pair.get_day(-2))
        bill = books.add_invoice("ACCPAY", "Bakery", "B-1", "300.00", pair.get_day())
        books.add_receipt(pair.get_day())
        if options.trigger != "none":
            books.update_record(books.get_contact("Bakery"), ContactStatus="ARCHIVED")
        pair.connect_xero(pair.mill)
        pair.run_checked(pair.bakery, "invoice", "Mill", "B-1", "300")
        driver.wait_until(lambda: not pair.list_open_amounts("payable"), 10)
        pair.advance_day()
        error = pair.run_connector()["error"]
        # The error message recommends an account code.
        pair.run_checked(pair.mill, "account", "Bakery", "Bakery")
        errors = [error, pair.run_connector()["error"]]
        expected = [
            pair.list_open_amounts("receivable").get("M-1", "0.00"),
            pair.list_open_amounts("payable").get("B-1", "0.00"),
        ]
        has_failed = report_result(
            "AmountDue of M-1 and B-1 in Xero", expected, [f"{item['AmountDue']:.2f}" for item in [sale, bill]]
        )
        return has_failed | report_result("errors before and after setting the account code", [None, None], errors)


driver.run_main(run_scenario, base_port=6000, trigger="archived")
