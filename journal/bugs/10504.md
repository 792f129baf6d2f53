# 10504: An opening export erases later payments, and nothing can book them again

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** An advance of 500.00 left the balance, its row was "in an earlier import", and the next invoice was set off.
- **Cause:** `set_source` left `books` although the last export preceded booked credits, whose numbers stay used.
- **Fix:** It refuses that change until an export has reached their day. Requiring the last posted day instead would also stop firms that have lost nothing.
- **Cost:** Not measured.
- **Test:** `leaves_books_only_with_an_export_of_all_booked_credits`, and checks/finds/books/opening_export_erases_later_credits.py.
