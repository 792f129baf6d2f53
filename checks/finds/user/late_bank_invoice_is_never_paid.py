"""With the source bank, an invoice of Friday is typed on Monday after the bank statement. It is excluded without a message, so no
payment run pays it, and neither attention list names it when it is overdue."""

import driver
from user_support import BANK_HEADER, Triangle


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        get_date = circle.get_date
        circle.run("Mill", "source", "bank", "--from", get_date(0), is_checked=True)
        circle.advance_to_morning(7)
        arguments = ["invoice", "Bakery", "M1", 400, "--issue-date", get_date(4), "--due-date", get_date(34)]
        if options.control:
            answer = circle.run("Mill", *arguments, is_checked=True).text
        for first_day, last_day in [(0, 6), (7, 20), (21, 38)]:
            circle.advance_to_morning(last_day + 1)
            file_name = circle.write_file(
                "bank.csv", BANK_HEADER, f"{get_date(last_day)},Card terminal,Till takings,100.00"
            )
            circle.run(
                "Mill",
                "bank-statement",
                file_name,
                "--from",
                get_date(first_day),
                "--posted-through",
                get_date(last_day),
                is_checked=True,
            )
            if first_day == 0 and not options.control:
                answer = circle.run("Mill", *arguments, is_checked=True).text
        paid_cents, _ = circle.run_payments("Bakery", 45)
        circle.run("Mill", "attention")
        attention_items = circle.list_attention_items("Mill")
        is_reported = bool(attention_items) or "exclu" in answer or "release" in answer
        print(
            f"Expected a transfer of 400.00, or a report to Mill; got a transfer of {driver.format_amount(paid_cents)}, reported: {is_reported}"
        )
        return paid_cents != 40000 and not is_reported


driver.run_main(run_scenario, control=0)
