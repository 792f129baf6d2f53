"""With the source books, a credit note whose date is within the last export is answered queued while the customer is offline. It is then neither saved
nor listed as refused. The control's credit note has today's date."""

import driver
from books_support import Circle, RequestError, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_complete_export([(bakery, "INV-101", -12, 30, 1000, 1000)], -1)
        bakery.node.stop_process()
        try:
            state = mill.post_document(
                bakery,
                "credit_note",
                "CN-1",
                1000,
                invoice="INV-101",
                issue_date=circle.format_date(0 if options.control else -1),
            )
        except RequestError as error:
            print(error)
            return 0
        print("answer:", state)
        bakery.node.start_process()
        circle.wait_until_idle()
        is_known = bool(
            mill.node.list_items("/v1/refusals") or mill.list_transfers("all") or mill.get_balance(bakery) != "1000.00"
        )
        print("set-offs of the credited invoice:", bakery.offer_opposite_invoice(mill, 1000))
        return compare_results(("the credit note is saved or listed as refused", True, is_known))


driver.run_main(run_scenario, control=0)
