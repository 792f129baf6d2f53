"""A firm changes from bank to books and back without an export. An invoice of an attested bank day that arrives in between is not excluded, so it is set off
although a skipped credit has paid it. The control stays with bank."""

import driver
from books_support import Circle, compare_results, pass_on_refusal


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        mill.import_bank_rows([(-8, "Jo Smith", "Flour", 1000)], -20, -1)
        if not options.control:
            mill.set_source("books")
        mill.import_invoices([(bakery, "INV-101", -12, 30, 1000, 1000)])
        if not options.control:
            with pass_on_refusal():
                mill.set_source("bank", 0)
        return compare_results(("set-offs of the late invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
