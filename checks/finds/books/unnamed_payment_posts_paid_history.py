"""With the source bank, a customer is billed 500 each month. It has paid INV-1 before the first bank day, and pays INV-2 afterwards
without a number. The next sales list posts INV-1 as debt. In the control the transfer names INV-2. With another --amount of INV-2,
each list refuses INV-1 instead, however long ago it was due."""

import driver
from books_support import Circle, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        (mill, bakery), amount = circle.firms, options.amount
        mill.set_source("bank", -12)
        mill.import_invoices([(bakery, "INV-2", -10, 20, amount, amount)])
        text = "INV-2" if options.control else "Flour"
        mill.import_bank_rows([(-3, bakery.name, text, amount)], -12, -1)
        report = mill.import_invoices([(bakery, "INV-1", -40, -10, 500, 0), (bakery, "INV-2", -10, 20, amount, 0)])
        print(describe_rows(report))
        return compare_results(
            ("balance", "0.00", mill.get_balance(bakery)),
            ("refused rows", [], [item["number"] for item in report["items"] if item["state"] == "refused"]),
        )


driver.run_main(run_scenario, control=0, amount=500)
