"""A written-off customer's provisional amount is exported after a restart, and the customer returns. A repeat of that export then takes the reversal,
so the next period's export has the set-off again without it. The control has no restart."""

import driver
from books_support import Circle, compare_results
from driver import format_amount, parse_amount, wait_until


def run_scenario(options):
    with Circle(
        ["Mill", "Bakery", "Farm"], [("Mill", "Bakery"), ("Bakery", "Farm"), ("Farm", "Mill")], options.base_port
    ) as circle:
        mill, bakery, farm = circle.firms
        for supplier, customer in (mill, bakery), (bakery, farm), (farm, mill):
            supplier.post_document(customer, "invoice", f"{supplier.name}-1", 600)
        assert wait_until(lambda: mill.get_balance(bakery) == "0.00" and mill.get_balance(farm) == "0.00", 60), (
            "the loop was not lifted"
        )
        circle.wait_until_idle()
        bakery.node.stop_process()
        circle.advance_to_day(2)
        write_off_path = f"/v1/trustlines/{mill.get_trustline_id(bakery)}/write-off"
        mill.call_api("PUT", write_off_path, {"note": "no answer"})
        if not options.control:
            mill.node.stop_process()
            mill.node.start_process()
        circle.advance_to_day(3)
        select_rows = lambda rows: [(row["Label"], row["Amount"]) for row in rows if row["Partner"] == "Bakery"]
        first_rows = select_rows(mill.export_set_offs(0, 2)[0])
        assert first_rows == [("Mill-1", "600.00")], f"the first export has {first_rows}"
        bakery.node.start_process()
        circle.wait_until_idle()
        mill.call_api("DELETE", write_off_path)
        circle.advance_to_day(5)
        repeated_rows = select_rows(mill.export_set_offs(0, 2, ask=True)[0])
        next_rows = select_rows(mill.export_set_offs(3, 4, ask=True)[0])
        booked_amount = format_amount(sum(parse_amount(amount) for _, amount in first_rows + next_rows))
        return compare_results(
            ("rows of the repeat", first_rows, repeated_rows),
            ("sum of the two periods' exports", "600.00", booked_amount),
        )


driver.run_main(run_scenario, control=0)
