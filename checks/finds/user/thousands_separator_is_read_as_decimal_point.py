"""The amount `1.500`, which is 1500 in most of the euro area, is saved as 1.50 without a question or an echo, although docs/api.md
allows at most two decimal places and `1,500` is refused."""

import driver
from user_support import Triangle


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.run(
            "Mill", "invoice", "Bakery", "M1", "1500" if options.control else "1.500", "--due-date", circle.get_date(30)
        )
        balance = circle.get_balance("Mill", "Bakery")
        print(f"Expected a refusal or a balance of 1500.00; got {driver.format_amount(balance)}")
        return balance not in (0, 150000)


driver.run_main(run_scenario, control=0)
