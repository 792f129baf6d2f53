"""A typed payment and the attestation that includes it are queued for an offline customer. The payment is later refused, because it overpays by 100
and the opposite limit is zero, but the attestation is saved, so a loop sets off the paid invoice. The control has an opposite limit."""

import driver
from books_support import Circle, compare_results, pass_on_refusal
from driver import wait_until


def run_scenario(options):
    with Circle(
        ["Mill", "Bakery", "Farm"], [("Mill", "Bakery"), ("Bakery", "Farm"), ("Farm", "Mill")], options.base_port
    ) as circle:
        mill, bakery, farm = circle.firms
        if not options.control:
            bakery.call_api("PUT", f"/v1/trustlines/{bakery.get_trustline_id(mill)}/limits", {"granted_limit": "0.00"})
        bakery.post_document(farm, "invoice", "BAK-1", 900)
        farm.post_document(mill, "invoice", "FARM-1", 900)
        mill.import_invoices([(bakery, "INV-101", -12, 30, 1000, 1000)])
        mill.post_document(bakery, "credit_note", "CN-1", 100, invoice="INV-101")
        bakery.node.stop_process()
        with pass_on_refusal():
            print(
                "payment:",
                mill.post_document(
                    bakery, "payment", "TX-1", 1000, invoices=["INV-101"], value_date=circle.format_date(-2)
                )["state"],
            )
            print("attestation:", mill.post_day(-1))
        bakery.node.start_process()
        circle.wait_until_idle()
        print("refusals:", [(item["number"], item["error"]["code"]) for item in mill.node.list_items("/v1/refusals")])
        wait_until(lambda: mill.get_trustline(bakery)["provisional"] != "0.00", 20)
        circle.advance_to_day(1)
        return compare_results(("set-offs of the paid invoice", "0.00", mill.get_set_off_amount(bakery)))


driver.run_main(run_scenario, control=0)
