"""With the source bank, the first list has INV-1 from before the first bank day as paid. It is refused with the advice to import the statements
and then the list again. They book its 500, and 980 for INV-2 (1,000), whose discount of 20 the books have written off. The repeat skips INV-1,
so its payment lowers INV-3. In the control INV-2 is paid in full."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -10)
        rows = [
            (bakery, "INV-1", -35, -5, 500, 0),
            (bakery, "INV-2", -9, 21, 1000, 0),
            (bakery, "INV-3", -4, 26, 2000, 2000),
        ]
        print(describe_rows(mill.import_invoices(rows)))
        mill.import_bank_rows(
            [(-6, "Bakery", "INV-1", 500), (-3, "Bakery", "INV-2", 1000 if options.control else 980)], -10, -1
        )
        report = mill.import_invoices(rows)
        print(describe_rows(report), "skipped:", [(row["number"], row["reason"]) for row in report["skipped"]])
        if not options.control:
            mill.post_document(bakery, "credit_note", "CN-1", 20, invoice="INV-2")
        print("transfers:", mill.list_transfers())
        return (
            0 if has_flagged_row(report, "INV-1") else compare_results(("balance", "2000.00", mill.get_balance(bakery)))
        )


driver.run_main(run_scenario, control=0)
