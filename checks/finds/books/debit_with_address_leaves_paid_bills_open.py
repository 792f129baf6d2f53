"""A debit has the supplier's whole name with its street, and the numbers and the sum of two bills. It holds nothing, so the paid bills
are set off. The control has no street."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.post_document(mill, "invoice", "10417", 400)
        bakery.post_document(mill, "invoice", "10418", 600)
        name = "CORNER BAKERY" + ("" if options.control else " HAUPTSTR. 12")
        mill.import_bank_rows([(-1, name, "10417 10418", -1000)])
        return compare_results(("set off", "0.00", mill.offer_opposite_invoice(bakery, 1000)))


driver.run_main(run_scenario, control=0)
