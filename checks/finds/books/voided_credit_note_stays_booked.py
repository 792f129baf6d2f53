"""With the source bank, a booked credit note is later voided in the books. Its row is skipped and nothing is held or listed, so the debt stays too low.
The control's first import already shows it as void."""

import driver
from books_support import Circle, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        import_rows = lambda status, open_amount: mill.import_invoices(
            [
                (bakery, "INV-101", -12, 30, 1000, 1000, "Invoice", "Open"),
                (bakery, "CN-7", -4, -4, -300, open_amount, "Credit Note", status),
            ],
            "Type,Status",
        )
        import_rows(*(("Void", 0) if options.control else ("Open", -300)))
        report = import_rows("Void", 0)
        print(
            "rows:",
            describe_rows(report),
            "skipped:",
            [(row["number"], row["reason"]) for row in report["skipped"]],
            "warnings:",
            report["warnings"],
        )
        is_reported = (
            any(item["state"] in ("held", "refused") for item in report["items"])
            or report["warnings"]
            or mill.list_transfers("all")
        )
        return (
            0
            if is_reported
            else compare_results(("balance, with no held row and no question", "1000.00", mill.get_balance(bakery)))
        )


driver.run_main(run_scenario, control=0)
