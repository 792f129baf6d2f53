"""In two-way trade both firms have used the number 1001. The partner refunds its own invoice 1001, and the source bank books that as a payment
of this firm's invoices without a question. The control's numbers differ."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        own_number = "5001" if options.control else "1001"
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, own_number, -19, -10, 200, 200), (bakery, "5002", -6, 0, 1000, 1000)])
        mill.import_bank_rows([(-15, "Bakery", f"Invoice {own_number}", 200)], -20, -10)
        bakery.post_document(mill, "invoice", "1001", 300)
        bakery.post_document(mill, "payment", "TX-1", 300, invoices=["1001"])
        report = mill.import_bank_rows(
            [(-3, "Bakery", "Refund of invoice 1001", 300), (-2, "Landlord", "Rent", -50)], -9, -1
        )
        print([(item["amount"], item["state"], item["effect"], item.get("message")) for item in report["items"]])
        return compare_results(("open invoices", {"5002": "1000.00"}, mill.list_open_invoices(bakery)))


driver.run_main(run_scenario, control=0)
