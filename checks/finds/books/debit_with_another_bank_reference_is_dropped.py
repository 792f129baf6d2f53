"""Two files of one format have debits of 200 to a supplier on one day, with different bank references. The second counts as known. The
control has both rows in one file."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.post_document(mill, "invoice", "B-1", 1000)
        rows = [f"{circle.format_date(-1)},{reference},Corner Bakery,-200,Part payment" for reference in ("A1", "A2")]
        for file_rows in [rows] if options.control else [rows[:1], rows[1:]]:
            mill.call_api(
                "POST", "/v1/bank-statements", "\n".join(["Date,Transaction ID,Name,Amount,Text", *file_rows]).encode()
            )
        return compare_results(("set off", "600.00", mill.offer_opposite_invoice(bakery, 1000)))


driver.run_main(run_scenario, control=0)
