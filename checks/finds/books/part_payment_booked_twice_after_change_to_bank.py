"""With the source books, a sales list posts a new invoice at its open amount. After the documented change to bank, the bank statement books its
part payment again, so the debt stays too low. The control imports the sales list after the change."""

import driver
from books_support import Circle, compare_results, describe_rows, pass_on_refusal


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        opening_rows, sales_rows = [(bakery, "INV-100", -20, 30, 200, 200)], [(bakery, "INV-101", -6, 30, 1000, 600)]
        mill.import_complete_export(opening_rows, -10)
        if not options.control:
            mill.import_invoices(sales_rows)
        # This export has nothing after its attested day, as docs/import.md requires before the change.
        mill.import_complete_export(opening_rows, -8)
        with pass_on_refusal():
            mill.set_source("bank")
        print(describe_rows(mill.import_invoices(sales_rows)))
        mill.import_bank_rows([(-3, "Bakery", "INV-101", 400)], -7, -1)
        print(
            describe_rows(mill.import_invoices(sales_rows)), mill.list_open_invoices(bakery), mill.list_transfers("all")
        )
        return compare_results(("balance", "800.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
