"""With the source bank, the manual imports the invoices of a week before its bank statement. An invoice of 1000.00 is refused for
the limit although the earlier debt is paid, and its repeat is excluded as late, so the payment run does not pay it."""

import driver
from user_support import BANK_HEADER, Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        get_date = circle.get_date
        header = "Customer,Invoice Number,Invoice Date,Due Date,Total"
        old_amount = "3500.00" if options.control else "4500.00"
        circle.run(
            "Mill",
            "import",
            circle.write_file("old.csv", header, f"Bakery,M0,{get_date(-29)},{get_date(1)},{old_amount}"),
            "--collected-customers",
            "none",
            is_checked=True,
        )
        circle.run("Mill", "source", "bank", "--from", get_date(0), is_checked=True)
        circle.advance_to_morning(7)
        sales_file = circle.write_file("sales.csv", header, f"Bakery,M1,{get_date(3)},{get_date(33)},1000.00")
        is_refused = circle.run("Mill", "import", sales_file).returncode != 0
        bank_file = circle.write_file("bank.csv", BANK_HEADER, f"{get_date(1)},Bakery,M0,{old_amount}")
        circle.run(
            "Mill", "bank-statement", bank_file, "--from", get_date(0), "--posted-through", get_date(6), is_checked=True
        )
        if is_refused:
            circle.run("Mill", "import", sales_file)
        paid_cents, _ = circle.run_payments("Bakery", 40)
        return compare_amounts("Transfer for M1", 100000, paid_cents)


driver.run_main(run_scenario, control=0)
