"""A customer imports a list of bills that shows an invoice as paid today, and then its complete payables as of last week. That ends the bound,
so the paid invoice is set off. The control imports the two files in the other order."""

import driver
from books_support import Circle, compare_results, describe_rows, pass_on_refusal


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_complete_export([(bakery, "INV-101", -12, 30, 1000, 1000)], -3)
        imports = [
            lambda: print(
                describe_rows(bakery.import_invoices([(mill, "INV-101", -12, 30, 1000, 0)], side="payables"))
            ),
            lambda: bakery.import_complete_export([(mill, "INV-101", -12, 30, 1000, 1000)], -7, side="payables"),
        ]
        with pass_on_refusal():
            for run_import in reversed(imports) if options.control else imports:
                run_import()
        return compare_results(("set-offs of the paid invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
