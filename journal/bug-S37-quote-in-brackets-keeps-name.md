# S37: A quoted value inside angle brackets keeps a withdrawn name

Status: fixed.

- **Found by** the model that tested the part `polling`.
- **How it shows.** After `withdraw alice`, the header still has `Source=<a,alice,version="1">`.
- **Cause.** Since S34's fix, `alice,version` is parsed as an attribute's name, and only values were searched.
- **Fix.** A name with a comma is searched too.
- **Test.** `redaction/quote_in_brackets_keeps_name.py`, which fails on b726322.
- **A lead.** The finder also saw the name stay in `##FILTER=<ID=X<10,Description= "alice lacks DP >= 10">`, where it is parsed as part of the ID.
