"""A complete export that is empty or filtered closes all invoices of up to four omitted customers without a concern, so it needs no --yes.
The control's export lists all customers."""

import driver
from books_support import Circle, RequestError, compare_results


def run_scenario(options):
    names = ["Mill", "Bakery", "Cafe", "Diner", "Hotel"]
    with Circle(names, [("Mill", name) for name in names[1:]], options.base_port) as circle:
        mill, *customers = circle.firms
        rows = [(customer, f"INV-10{customer.index}", -12, 30, 1000, 1000) for customer in customers]
        mill.import_complete_export(rows, -3)
        try:
            print("concerns:", mill.import_complete_export(rows if options.control else [], -1)["summary"]["concerns"])
        except RequestError as error:
            print(error)
        return compare_results(
            ("balances without a confirmation", ["1000.00"] * 4, [mill.get_balance(customer) for customer in customers])
        )


driver.run_main(run_scenario, control=0)
