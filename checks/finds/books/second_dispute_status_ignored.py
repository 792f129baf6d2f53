"""An invoice's row shows Disputed, is open again and released, and later shows Disputed once more. The second dispute is ignored, and the invoice is set off.
The control has only the second dispute."""

import driver
from books_support import Circle, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        import_export = lambda status, day: mill.import_complete_export(
            [(bakery, "INV-101", -12, 30, 1000, 1000, status)], day, extra_columns="Status"
        )
        import_export("Open", -9)
        if not options.control:
            import_export("Disputed", -7)
            import_export("Open", -5)
            mill.call_api(
                "POST",
                "/v1/exclusions",
                {"trustline_id": mill.get_trustline_id(bakery), "invoices": ["INV-101"], "excluded": False},
            )
        import_export("Open", -3)
        print(describe_rows(import_export("Disputed", -1)))
        return compare_results(("set-offs of the disputed invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
