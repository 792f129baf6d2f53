"""A CSV statement has a pending card payment that its running balance includes. The row is skipped, and then reported as missing, so no
day is booked. The control's row is booked."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -5)
        mill.post_document(bakery, "invoice", "INV-1", 1000)
        first, second, third = map(circle.format_date, [-5, -4, -3])
        lines = [
            "Date,Name,Text,Amount,Balance,Status",
            f"{first},Corner Bakery,INV-1,100,100,Booked",
            f"{second},Shell,Fuel,-20,80,{'Booked' if options.control else 'Pending'}",
            f"{third},Corner Bakery,INV-1,200,280,Booked",
        ]
        print(mill.call_api("POST", "/v1/bank-statements", "\n".join(lines).encode(), posted_through=third)["warnings"])
        return compare_results(("balance", "700.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
