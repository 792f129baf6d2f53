"""An invoice is imported as Disputed and later released. When a later export shows another payee, because it is factored, it is not
excluded again and is set off. The control never has the dispute."""

import driver
from books_support import Circle, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        import_export = lambda status, payee, day: mill.import_complete_export(
            [(bakery, "INV-101", -12, 30, 1000, 1000, status, payee)], day, extra_columns="Status,Payee"
        )
        import_export("Open" if options.control else "Disputed", "", -5)
        import_export("Open", "", -3)
        if not options.control:
            mill.call_api(
                "POST",
                "/v1/exclusions",
                {"trustline_id": mill.get_trustline_id(bakery), "invoices": ["INV-101"], "excluded": False},
            )
        print(describe_rows(import_export("Open", "Northern Factoring Ltd", -1)))
        return compare_results(("set-offs of the factored invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
