# What only the application knows

Two rules of the manual can end in a wrong answer if a program breaks them. We looked for a way to enforce each, and there is none.

## A source that has changed before the cursor

A sender that resumes at `queued()` gives the library only the later bytes. Take two runs, with an unchanged source and with one whose earlier part has changed. They make the same calls with the same
arguments, so the library must do the same in both. Only reading the earlier part tells them apart, and only the application can read it.

Demanding a digest at each opening would not help, since a program could pass on the cursor's own. That is also why a seek proves no more than the digest that it is given.
Hiding the digest from `seek_request()` would force a real one there, but would break every program that keeps cursors in place of its old bytes.

A program that wants the library's check opens at `Cursor{}` and queues everything again. That is compared by digest and not sent. `send` reads and checks its file itself.

## History that both ends have lost

After both ends are restored from one checkpoint, they hold exactly the files that they held when it was taken. So they must go on as they did then, and deliver the same messages.
The application's own state was restored too, and needs them.

Likewise, a crash just before a message's effect and one just after it leave the same state folder. The library must either repeat the message in both or drop it in both. It repeats it.
Only a cursor that is saved in the same write as the effect tells the two apart.
