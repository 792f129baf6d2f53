"""With the source typed, a list has a new invoice that a direct debit has paid. It is skipped without a question. The bank statement then lists its
credit, which the owner records, so the open invoice falls by it. In the control the means of payment is a transfer."""

import driver
from books_support import Circle, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        first_row = (bakery, "INV-10", -20, 30, 1000, 1000, "Transfer")
        mill.import_invoices([first_row], "Payment Method", posted_day=-10)
        method = "Transfer" if options.control else "Direct debit"
        report = mill.import_invoices([first_row, (bakery, "INV-11", -6, -3, 400, 0, method)], "Payment Method")
        print(describe_rows(report), "skipped:", [(row["number"], row["reason"]) for row in report["skipped"]])
        mill.import_bank_rows([(-3, "Bakery", "INV-11", 400)])
        for transfer in mill.list_transfers():
            print("recording:", transfer["amount"], transfer["message"])
            mill.resolve_transfer(transfer, "record")
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
