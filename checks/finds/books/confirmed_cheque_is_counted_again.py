"""A supplier confirms an announced cheque, and the bank debits it three days later with its reference and amount. The debit counts as
another payment, against the next bill. The control's debit is on the day of the confirmation."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.post_document(mill, "invoice", "B-1", 400)
        bakery.post_document(mill, "invoice", "B-2", 1000)
        mill.post_document(bakery, "announcement", "PAY-77", 400, invoices=["B-1"])
        bakery.post_document(mill, "payment", "X1", 400, announcement="PAY-77")
        circle.advance_to_day(3)
        mill.import_bank_rows([(0 if options.control else 3, bakery.name, "PAY-77", -400)])
        return compare_results(("clearable", "1000.00", mill.get_trustline(bakery)["payables"]["clearable"]))


driver.run_main(run_scenario, control=0)
