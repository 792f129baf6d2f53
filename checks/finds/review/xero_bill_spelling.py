"""The import takes the bill 417 for the invoice INV-0417, which lets it be set off. The booking does not, so the bill stays open in Xero.

--bill-number INV-0417 leaves the trigger out. With --bill-number 999 the import finds no match, and nothing is set off.
"""

import driver
from review_support import Pair, XeroMock, report_result


def run_scenario(options):
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        books, day = XeroMock(pair).organisations["Mill"], pair.get_day(-2)
        books.add_invoice("ACCREC", "Bakery", "M-1", "1000.00", day)
        bill = books.add_invoice("ACCPAY", "Bakery", options.bill_number, "300.00", day)
        books.add_receipt(pair.get_day())
        pair.set_clearing(False)
        status, body = pair.post_document(1, 0, "invoice", "INV-0417", 30000, issue_date=str(day))
        assert status == 201, body
        pair.connect_xero(pair.mill)
        pair.set_clearing(True)
        driver.wait_until(lambda: not pair.list_open_amounts("payable"), 10)
        pair.advance_day()
        status = [pair.run_connector() for _ in range(3)][-1]
        print(
            f"third run: error {status['error']}, warnings {status['warnings']};",
            "unallocated overpayments:",
            [f"{item['RemainingCredit']:.2f}" for item in books.records["Overpayments"]],
        )
        return report_result(
            "AmountDue of the bill in Xero",
            pair.list_open_amounts("payable").get("INV-0417", "0.00"),
            f"{bill['AmountDue']:.2f}",
        )


driver.run_main(run_scenario, base_port=6000, bill_number="417")
